"""A black-box check of the promises, from HTTP responses alone.

See docs/reference/verification.md.

load_client   puts nodes under load and records every request and response
fault_log     starts a node on a chosen disk, and logs disk replacements and phases
check         checks the record against each promise
local_run     does all of this on local processes
"""
