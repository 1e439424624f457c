package shared

import "tagalong/internal/session"

// Date is the cluster's time, as a session token holds it.
func (v *View) Date() session.Date {
	return session.Date{Generation: v.Time.Generation(), Milli: v.Time.Now().UnixMilli()}
}
