# A player who was uploading was taken to have left

**Found by** an independent tester (a model), working on attendance.

**How it showed.** `Left` ran in the middle of an upload of 800 KB at 32 KB/s.

**Cause.** Only a whole message counted as a sign of life, and her Pong can't pass the frame that she is sending.

**Fix.** Part of a message counts too.

**Cost.** One reading of the clock for each part.

**Test.** `TestAPlayerIsHeardWhileSheUploads`.
