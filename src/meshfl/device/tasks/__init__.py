"""A device's part in one wave: its own answer, and the merge of its children's."""
