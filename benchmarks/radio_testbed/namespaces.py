"""Private network namespaces, which the kernel removes when their last process ends.

The calling process moves into the operator's namespace, so nothing that it or a node sends can
leave the testbed. A node's only route to other nodes is a TUN device, which the medium serves. A
bridge connects the operator to each node's API, at the node's own address and without airtime.
"""

import ctypes
import fcntl
import os
import resource
import shutil
import struct
import subprocess
from dataclasses import dataclass
from ipaddress import IPv4Address, IPv6Address, ip_network

CLONE_NEWNET = 0x40000000
TUNSETIFF = 0x400454CA
IFF_TUN, IFF_NO_PI = 0x1, 0x1000
TUN_PATH = "/dev/net/tun"
INTERFACE = "radio0"
MTU_BYTES = 1280
# Ranges that are reserved for benchmarks and documentation.
NETWORKS = {
    "ipv4": ip_network("198.18.0.0/16"),
    "ipv6": ip_network("2001:db8::/64"),
    "link-local": ip_network("fe80::/64"),
}

libc = ctypes.CDLL(None, use_errno=True)


@dataclass(frozen=True)
class Namespace:
    address: IPv4Address | IPv6Address
    descriptor: int
    tun_descriptor: int

    @property
    def host(self):
        zone = f"%{INTERFACE}" if self.address.is_link_local else ""
        return f"[{self.address}{zone}]" if self.address.version == 6 else str(self.address)

    def wrap_command(self, command):
        return ["nsenter", f"--net=/proc/{os.getpid()}/fd/{self.descriptor}", *command]


def find_missing_requirement():
    """Return why this machine cannot run the testbed, or None."""
    for program in ("curl", "ip", "nsenter", "unshare"):
        if not shutil.which(program):
            return f"the testbed needs the program {program}; install curl, iproute2 and util-linux"
    commands = "tuntap add mode tun\nlink add type veth\nlink add type bridge\n"
    probe = subprocess.run(
        ["unshare", "--net", "ip", "-batch", "-"], input=commands, text=True, capture_output=True
    )
    if probe.returncode:
        return f"the testbed needs network namespaces with TUN devices: {probe.stderr.strip()}"
    return None


def call_libc(function, *arguments):
    if function(*arguments):
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


def run_ip_commands(*commands):
    subprocess.run(["ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)


def enter_new_namespace():
    call_libc(libc.unshare, CLONE_NEWNET)
    return os.open("/proc/thread-self/ns/net", os.O_RDONLY)


def list_address_commands(interface, address, prefix_length):
    return [
        f"link set {interface} addrgenmode none",
        f"addr add {address}/{prefix_length} dev {interface}" + " nodad" * (address.version == 6),
        f"link set {interface} up",
    ]


def create_namespaces(node_count, address_kind):
    """Call this in the main thread, before any other thread starts."""
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    network = NETWORKS[address_kind]
    operator_address, operator_descriptor = network[1], enter_new_namespace()
    operator_path = f"/proc/{os.getpid()}/fd/{operator_descriptor}"
    namespaces = []
    for node in range(node_count):
        address, descriptor = network[node + 2], enter_new_namespace()
        tun_descriptor = os.open(TUN_PATH, os.O_RDWR | os.O_NONBLOCK)
        request = struct.pack("16sH22x", INTERFACE.encode(), IFF_TUN | IFF_NO_PI)
        fcntl.ioctl(tun_descriptor, TUNSETIFF, request)
        run_ip_commands(
            "link set lo up",
            f"link set {INTERFACE} mtu {MTU_BYTES}",
            *list_address_commands(INTERFACE, address, network.prefixlen),
            f"link add wire0 type veth peer name port{node} netns {operator_path}",
            *list_address_commands("wire0", address, address.max_prefixlen),
            f"route add {operator_address} dev wire0",
        )
        namespaces.append(Namespace(address, descriptor, tun_descriptor))
    call_libc(libc.setns, operator_descriptor, CLONE_NEWNET)
    run_ip_commands(
        "link set lo up",
        f"link add {INTERFACE} type bridge mcast_snooping 0",
        *(f"link set port{node} addrgenmode none" for node in range(node_count)),
        *(f"link set port{node} master {INTERFACE} up" for node in range(node_count)),
        *list_address_commands(INTERFACE, operator_address, network.prefixlen),
    )
    return namespaces
