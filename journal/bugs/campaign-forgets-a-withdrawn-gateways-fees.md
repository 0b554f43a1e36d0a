# A campaign reported that gateways had earned over half of what they paid

**Found by** `sim --mix crashes` on `97d5cb50`, in seeds 6100000029, 6100002085, 6100004692 and 6100004733.

**Cause.** The check was wrong. It added up the tabs that exist at the end, and a withdrawal of a stake deletes its tab. So what the leaver had paid was missing, and what the others had earned from it was not.

**Fix.** The check remembers the tabs before a withdrawal. Its bound is the same. A model that did not write the change read it, and found it as strict. The first two seeds were run again and pass.

**Test.** `sim::what_a_leaver_has_paid_still_covers_what_the_others_have_earned`
