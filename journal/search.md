# Searching among designs
