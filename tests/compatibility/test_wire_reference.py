"""The manual's page on the wire schema matches the code."""

from tests.compatibility.wire_reference import (
    PAGE_PATH,
    READING_DERIVED_FIELDS,
    format_page,
    list_sections,
)


def test_page_is_current():
    assert PAGE_PATH.read_text() == format_page(), "python -m tests.compatibility.wire_reference"


def test_reading_derived_fields_exist():
    wire_fields = {
        (struct.__name__, field)
        for types in list_sections().values()
        for struct in types
        for field in struct.__struct_fields__
    }
    derived_fields = {
        (name, field) for name, fields in READING_DERIVED_FIELDS.items() for field in fields.split()
    }
    assert derived_fields <= wire_fields
