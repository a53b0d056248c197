"""The round logic that runs on the elected replica."""
