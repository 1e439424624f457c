package main

// A flaw is a rule that is broken, an option that lost, or a promise that is too strong.
type flaw uint8

const (
	none flaw = iota

	// The order of a client's writes.
	clientSettlesNothing
	ownerFencesPortableWrite
	siteSettlesAnyWrite
	siteSettlesNothing
	settlingGivesNoToken
	settlingLeavesNoFence
	staleMeansNotApplied
	severalKeysSettleWhenStale
	severalKeysMergeWhenStale
	expiredWriteIsSettled
	endedSessionResends
	endedSessionCallsNothingOff
	siteCallsOffAnyWrite

	// A promise that is too strong.
	orderOutlastsSession

	// Eras.
	expiredWriteAlwaysRuns
	siteIgnoresMark
	barrierExpiresNothing
	sheetOmitsSettledID
	sheetPassesBarrier
	siteKeepsUnfitSheet
	sheetPassesHorizon
	mergeNotesNothing
	mergeLeavesMark
	fenceIsNoClash
	unlistedSheetFollowsOtherCode
	listedSheetFollowsUnlisted
	turningWriteIsRaised
	unportableIsNoClash
	unrunIsNoClash
	unlistedMergeExpiresNothing

	// Stamps.
	staleWriteIsAnswered
	staleWriteIsRaised
	lastMergeWins
	siteTakesReadingWrite
	ownersWriteNotRaised
	raisedWriteIgnoresID
	anyPlayersKey

	// Tokens and sheets.
	tokenLacksSheet
	tokenLacksVersion
	writeIgnoresToken
	sheetInParts
	sheetNameUsedAgain
	restartKeepsName
	copyNotSyncedWithSheet
	ownerNotesTokensCount
	tokenEndsShorterSheet

	// Lifetimes and forgetting.
	noFloor
	oldPutDroppedAlone
	briefPutMustFit
	lifeRunsFromArrival
	stampForgottenEarly
)

// flaws names each flaw, and a scene that shows it.
var flaws = []struct {
	flaw        flaw
	name, scene string
}{
	{clientSettlesNothing, "client goes on without settling a given-up write", "order"},
	{ownerFencesPortableWrite, "owner fences a given-up portable write off", "order"},
	{siteSettlesAnyWrite, "site settles a write that only the owner runs", "raised"},
	{siteSettlesNothing, "site settles no given-up write", "presence"},
	{settlingGivesNoToken, "settling adds nothing to the session", "order"},
	{settlingLeavesNoFence, "owner settles a write without a fence", "own-cas"},
	{staleMeansNotApplied, "stale_id settles a write that had other attempts", "stale"},
	{severalKeysSettleWhenStale, "write of several keys is portable, and settled if one is stale", "several"},
	{severalKeysMergeWhenStale, "write of several keys is portable, and settled key by key", "several"},
	{expiredWriteIsSettled, "given-up write is settled because its ID has expired", "expiry"},
	{endedSessionResends, "given-up write runs without its session", "lost-cause"},
	{endedSessionCallsNothingOff, "given-up write is forgotten with its session", "own-cas"},
	{siteCallsOffAnyWrite, "site calls off a write that only the owner runs", "own-cas"},
	{orderOutlastsSession, "order is promised beyond a session", "session"},
	{expiredWriteAlwaysRuns, "expired write runs though an earlier era may have run it", "expiry"},
	{siteIgnoresMark, "site takes an ID from before its era", "deploy"},
	{barrierExpiresNothing, "barrier leaves the IDs of sheets with no list unexpired", "long-sheet"},
	{sheetOmitsSettledID, "sheet omits an ID that it settled as stale", "stale-deploy"},
	{sheetPassesBarrier, "sheet passes a clash", "deploy"},
	{siteKeepsUnfitSheet, "site keeps a sheet that does not fit", "deploy"},
	{sheetPassesHorizon, "sheet passes other code though its IDs have expired", "expiry"},
	{mergeNotesNothing, "merge notes no ID of a replaced write", "deploy"},
	{mergeLeavesMark, "merge of other code's sheet leaves the mark", "expiry"},
	{fenceIsNoClash, "other code's fence is no clash", "turning"},
	{unlistedSheetFollowsOtherCode, "sheet with no list follows one of other code", "long-sheet"},
	{listedSheetFollowsUnlisted, "sheet follows one of other code that had no list", "long-sheet"},
	{turningWriteIsRaised, "write that a deploy makes read is raised unasked", "turning-session"},
	{unportableIsNoClash, "players' sheet passes code that has decided a call as no site could", "own-turning"},
	{unrunIsNoClash, "players' sheet passes a write that was settled by its age", "own-then-other"},
	{unlistedMergeExpiresNothing, "merge of other code's sheet with no list leaves its IDs unexpired", "own-turning"},
	{staleWriteIsAnswered, "stale write is answered as a success", "rivals"},
	{staleWriteIsRaised, "stale write is raised", "rivals"},
	{lastMergeWins, "last merge wins", "rivals"},
	{siteTakesReadingWrite, "site takes a write that reads", "cas"},
	{ownersWriteNotRaised, "write that only the owner runs is not raised", "cas"},
	{raisedWriteIgnoresID, "raised write ignores its own ID", "put-cas"},
	{anyPlayersKey, "write of another player's key is portable", "trespass"},
	{tokenLacksSheet, "token's sheet is ignored", "order"},
	{tokenLacksVersion, "token's version is ignored", "order"},
	{writeIgnoresToken, "write ignores its token", "cause"},
	{sheetInParts, "sheet is taken in parts", "cause"},
	{sheetNameUsedAgain, "new disk uses a sheet's name again", "cause"},
	{restartKeepsName, "restarted site adds under its sheet's old name", "old-folder"},
	{copyNotSyncedWithSheet, "sheet outlasts the copy that it was written on", "restart"},
	{ownerNotesTokensCount, "owner believes a token's count", "forgery"},
	{tokenEndsShorterSheet, "site drops a sheet that is shorter than a token says", "forgery"},
	{noFloor, "absent key has no floor", "tombstone"},
	{oldPutDroppedAlone, "put below the floor is dropped alone", "floor"},
	{briefPutMustFit, "brief put below the floor drops its sheet", "lifetimes"},
	{lifeRunsFromArrival, "lifetime runs from the write's arrival", "lifetimes"},
	{stampForgottenEarly, "stamp is forgotten before it is 15 minutes old", "lifetimes"},
}
