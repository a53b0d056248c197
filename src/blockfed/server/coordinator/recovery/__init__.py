"""Lost data, restores, and a leader that cannot serve."""
