"""What a node keeps in its stores beside the devices' states: changes, readings and exports."""
