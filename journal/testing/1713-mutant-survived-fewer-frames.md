# The mutant `read_accepted_on_f_plus_1` survived after a change of the hosts' frames

`TestStaleMinorityCannotAnswerRead` needs a frame whose result comes from one of three stale members. It issued a read each second for 7 s.
The likely cause is 1720: a host now sends few new frames while its replies are late. I did not trace that.

**Fix.** The reads are 11 s apart, so the stale three must fail to answer for 77 s. With 3 s the mutant still survived; with 6 or 11 s it fails at 33 s.
