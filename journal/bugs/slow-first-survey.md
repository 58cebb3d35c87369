# A slow first survey left devices out of the first epoch

**Found by.** [A run of 3,000,000 devices](../time-to-model.md#3000000-devices), in which 810,000 joined by name. No script
shows it. With 100 simulated devices whose signatures take up to 36, 80 or 400 s, the first epoch had as few as 77 members.

**Cause.** The collect wave's timeout made devices vote without their signature. The root planned the partition from
the rest, and went on if three quarters had a signature by the end of the choice wave.

**Fix.** A survey counts the devices whose signature is pending. The root repeats a fleet's first survey as long as
each attempt leaves fewer of them. A longer timeout would only move the limit, and none at all would let one hung
computation stop the fleet.

**Cost.** A further collect wave per timeout, and one if some signatures never finish. The run of 3,000,000 devices
was not repeated.

**Test.** `tests/mesh/test_slow_survey.py`.
