package record

import (
	"encoding/base64"

	"tagalong/internal/call"
)

func (c *codec) order(o *call.Order) {
	if number(c, &o.Nonce); o.Nonce == 0 {
		c.flag(&o.Read)
		return
	}
	c.firm(o)
	c.givenUp(o)
	for i := range length(c, &o.After, call.MaxAfter) {
		c.text(&o.After[i].ID)
		number(c, &o.After[i].Nonce)
	}
}

// stops come late in a record or a header, where earlier releases pass over them.
func (c *codec) stops(o *call.Order, followed bool) {
	if o.Nonce != 0 && c.continues(followed || len(o.Stops) > 0) {
		for i := range length(c, &o.Stops, call.MaxStops) {
			c.text(&o.Stops[i])
		}
	}
}

// length codes and gives that of a list.
func length[T any](c *codec, list *[]T, limit uint64) int {
	count := uint64(len(*list))
	if number(c, &count); count > limit {
		c.data, c.short = nil, true
		return 0
	}
	if c.reading && count > 0 {
		*list = make([]T, count)
	}
	return len(*list)
}

// firm has a bit for Firm, the next for Unsure, and the third for NeverSure.
func (c *codec) firm(o *call.Order) {
	var n uint64
	for i, set := range [...]bool{o.Firm, o.Unsure, o.NeverSure} {
		if set {
			n |= 1 << i
		}
	}
	if number(c, &n); c.reading {
		o.Firm, o.Unsure, o.NeverSure = n&1 != 0, n&2 != 0, n&4 != 0
	}
}

// givenUp is 1 for a call that is given up, and 2 if it is also called off.
func (c *codec) givenUp(o *call.Order) {
	var n uint64
	if o.CallOff {
		n = 2
	} else if o.GivenUp {
		n = 1
	}
	if number(c, &n); c.reading {
		o.GivenUp, o.CallOff = n != 0, n == 2
	}
}

// FormatOrder gives a Call record's order as the text of an HTTP header.
func FormatOrder(o call.Order) string {
	var c codec
	c.order(&o)
	c.stops(&o, false)
	return base64.RawURLEncoding.EncodeToString(c.data)
}

// ParseOrder undoes FormatOrder.
func ParseOrder(text string) (o call.Order, ok bool) {
	data, err := base64.RawURLEncoding.DecodeString(text)
	c := codec{reading: true, data: data}
	c.order(&o)
	c.stops(&o, false)
	return o, err == nil && !c.short
}
