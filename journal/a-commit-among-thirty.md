# A commit among thirty

## Slow disks
