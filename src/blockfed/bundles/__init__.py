"""Training code as immutable bundles: their format, their source directories and signatures."""
