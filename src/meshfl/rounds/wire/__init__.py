"""The training rounds' part of the wire schema. It depends on meshfl.protocol alone."""
