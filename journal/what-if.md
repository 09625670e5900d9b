# What-ifs
