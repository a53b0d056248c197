# Rounds beside a slow, silent or cut-off server
