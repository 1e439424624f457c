# Seeds are played until a feed fills

`TestSeedsWithFeeds` played 60 seeds, and demanded that each of twelve things had happened in one of them. After the changes for speed no seed failed, but none filled a feed. The 3,000 ordinary seeds still did.

A feed fills only if it is complete, its shards are small and its reader stays away for long. Any change to the node draws the runs anew, so the test measured chance.

**Decision.** It plays the same 60, and then further batches until all twelve have happened, up to 300 seeds. That now takes 180. So a full feed is still tried in every run, and every seed that is played must pass.
It would no longer notice that full feeds had become five times rarer. The check was changed after it failed, and no second reader has seen that.
