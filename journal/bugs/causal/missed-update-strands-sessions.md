# A site that misses an update refuses its sessions once it is cut off

**Fixed, but for large updates. Found by** the simulator, in the stories "players share a key at a site that is cut off". Those were then given ordered frames, and the case was listed as not promised. It is a bug.

**How it showed.** An update to a site was lost, as when a connection breaks. The site passed on the answer to a later write, and was cut off before it had caught up. That session got `session_behind` there until the cut ended.

**Cause.** The update that comes with an answer began where the last one sent had ended, so the site couldn't apply it.

**Fix.** A forwarded call names the state of its site's copy. Its answer's update begins there, or at what the copy has acknowledged since. The owner keeps steps until then.

**Test.** Those three stories have unordered frames again, and pass 130 takes each. The story "a site misses an update, and is cut off just after its next answer" has the mutant.

**What we tried first.** Beginning at the last acknowledgement alone. Copies acknowledge lazily, so twelve players soon passed the limit on what is sent again.

**Cost.** Cluster version 7, and a few bytes in each forwarded causal call. If a site's calls to one group overlap, each answer repeats the changes of a round trip, up to 16 KiB. That [jammed a slow link](resent-updates-jam-sites-link.md), so each node now has a share too.

**What is left.** If more than that is on its way, or the share is spent, it isn't sent again: each answer could otherwise carry megabytes, and jam the link. The other way is to hold each answer until the copy has caught up, as is done briefly for a client with no standby. A cut would then leave a saved write unanswered, where today its client is answered and can go on at any other entry. We built neither. `TestASiteThatMissesALargeUpdateServesItsSessionsWhenCutOff` is expected to fail.
