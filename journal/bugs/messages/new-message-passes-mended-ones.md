# A new message ran before older ones that a deploy had mended

**Found by** an independent tester (a model), working on messages and requests.

**How it showed.** A deploy mended five of six failed messages, but not the second. They and a new one ran as 1, 7, 3, 4, 5, 6.

**Cause.** A round lets new messages take turns while nothing has changed. It judged that by the last two failures of the message just tried. The second had failed many times under the new code, while those behind it had not been tried.

**Fix.** The next failed message must also have failed under that version. And an earlier message's hold no longer makes the channel forget a later one's.

**Test.** `TestANewMessageWaitsForMendedOnesBehindOneThatStillFails`.

**Cost.** One more read of a key in such a round.
