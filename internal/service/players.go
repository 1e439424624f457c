package service

// PlayersSetting names the setting that holds the players' login and limits, in JSON.
const PlayersSetting = "api/players"

// A player may create so many groups, unless that setting says otherwise.
const (
	DefaultGroupsPerHour = 600
	DefaultGroupBurst    = 50
)
