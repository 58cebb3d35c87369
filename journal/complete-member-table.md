# A complete member table, and first models without a choice wave

**Problem.** Above 8,192 devices on radio, devices chose their clusters anonymously, and the [member table](member-counts.md) filled by 1,024 labels
per epoch: 4 days at 400,000 devices. Meanwhile a blank disk or a restart could raise a count, which stalled 7 of 1,000 fault schedules. The
choice waves also took 27% of the time to a first model.
