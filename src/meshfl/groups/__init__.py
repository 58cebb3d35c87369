"""The exchange between regions: the catalog of groups, and neighbors' models as candidates."""
