//go:build subgo

package runtime

// The functions of the object that tagalong.ts knows as Host. The SDK has checked the types of their arguments.

//wasm:call JS_NewCFunction2
func newFunction(r *realm, code uint32, name address, parameters, form, magic uint32) value

func newHost() value {
	const iteratorNext = 12 // a JSCFunctionEnum
	host := newPlainObject(js)
	setProperty(js, host, cString("next"), newFunction(js, functionPointer(nextEntry), cString("next"), 0, iteratorNext, 0))
	offer(host, cString("start"), 7, functionPointer(hostStart))
	offer(host, cString("setReplacers"), 2, functionPointer(hostSetReplacers))
	offer(host, cString("replaceResult"), 2, functionPointer(hostReplaceResult))
	offer(host, cString("replaceStored"), 2, functionPointer(hostReplaceStored))
	offer(host, cString("setDateParser"), 1, functionPointer(hostSetDateParser))
	offer(host, cString("hasLongDigits"), 1, functionPointer(hostHasLongDigits))
	offer(host, cString("input"), 1, functionPointer(hostInput))
	offer(host, cString("argument"), 0, functionPointer(hostArgument))
	offer(host, cString("callerKind"), 0, functionPointer(hostCallerKind))
	offer(host, cString("now"), 0, functionPointer(hostNow))
	offer(host, cString("skippedTicks"), 0, functionPointer(hostSkippedTicks))
	offer(host, cString("config"), 1, functionPointer(hostConfig))
	offer(host, cString("random"), 0, functionPointer(hostRandom))
	offer(host, cString("get"), 1, functionPointer(hostGet))
	offer(host, cString("put"), 3, functionPointer(hostPut))
	offer(host, cString("delete"), 1, functionPointer(hostDelete))
	offer(host, cString("add"), 3, functionPointer(hostAdd))
	offer(host, cString("count"), 1, functionPointer(hostCount))
	offer(host, cString("scan"), 5, functionPointer(hostScan))
	offer(host, cString("endScan"), 1, functionPointer(hostEndScan))
	offer(host, cString("top"), 2, functionPointer(hostTop))
	offer(host, cString("topAfter"), 3, functionPointer(hostTopAfter))
	offer(host, cString("countAhead"), 4, functionPointer(hostCountAhead))
	offer(host, cString("rank"), 3, functionPointer(hostRank))
	offer(host, cString("near"), 5, functionPointer(hostNear))
	offer(host, cString("send"), 5, functionPointer(hostSend))
	offer(host, cString("request"), 8, functionPointer(hostRequest))
	offer(host, cString("setTimer"), 5, functionPointer(hostSetTimer))
	offer(host, cString("cancelTimer"), 1, functionPointer(hostCancelTimer))
	offer(host, cString("collate"), 3, functionPointer(hostCollate))
	offer(host, cString("log"), 1, functionPointer(hostLog))
	offer(host, cString("settle"), 0, functionPointer(hostSettle))
	offer(host, cString("result"), 1, functionPointer(hostResult))
	offer(host, cString("fail"), 1, functionPointer(hostFail))
	offer(host, cString("crash"), 2, functionPointer(hostCrash))
	return host
}

func offer(host value, name address, parameters, code uint32) {
	setProperty(js, host, name, newFunction(js, code, name, parameters, 0, 0))
}

//wasm:call JS_GetPrototype
func getPrototype(*realm, value) value

func hostStart(_ *realm, _ value, _ uint32, a *values) value {
	decodeSlowly, encodeSlowly, storeSlowly = retain(js, a[0]), retain(js, a[1]), retain(js, a[2])
	learnArrayIterators(a[3], a[4])
	toJSON, bigIntPrototype = newAtom(js, cString("toJSON")), getPrototype(js, newBigInt(js, 0)).object()
	learnDates(a[5], a[6])
	toStringTag = toAtom(js, a[7])
	return undefined
}

var scratch struct {
	word   uint64
	length uint32
}

// borrow gives a string's UTF-8, for freeUTF8 to take back.
func borrow(v value) (start address, length uint32) {
	return toUTF8(js, &scratch.length, v, false), scratch.length
}

// number takes a value that is one.
func number(v value) float64 {
	if v.tag() == tagInt {
		return float64(int32(v))
	}
	return floatOf(uint64(v) + floatOffset)
}

func exactly(n int64) value {
	if n < -maxSafeInteger || n > maxSafeInteger {
		scratch.word = uint64(n)
		return throwRangeError(js, cString("%lld is not an integer that JavaScript holds exactly"), addressOf(&scratch))
	}
	return newNumber(js, float64(n))
}

// answer takes what the host holds into a block of its own, with a word to spare.
func answer(length uint32) address {
	block := allocate(engine, length+16)
	take(block)
	return block
}

func hostInput(_ *realm, _ value, _ uint32, a *values) value {
	length := input(uint32(a[0]))
	block := answer(length)
	v := newString(block, length)
	deallocate(engine, block)
	return v
}

func hostArgument(*realm, value, uint32, *values) value {
	const argumentField, byteOrderMark = 2, 0xbfbbef
	length, skipped, v := input(argumentField), uint32(0), undefined
	block := answer(length)
	if length >= 3 && wordAt(block)&0xffffff == byteOrderMark {
		skipped = 3
	}
	if length == skipped {
		v = newPlainObject(js)
	} else {
		v = decode(block+skipped, length-skipped)
	}
	deallocate(engine, block)
	return v
}

func hostCallerKind(*realm, value, uint32, *values) value { return value(callerKind()) }

func hostNow(*realm, value, uint32, *values) value { return newNumber(js, float64(now())) }

func hostSkippedTicks(*realm, value, uint32, *values) value {
	return newNumber(js, float64(skippedTicks()))
}

func hostRandom(*realm, value, uint32, *values) value {
	random(addressOf(&scratch), 8)
	return newNumber(js, float64(int64(scratch.word>>11))/(1<<53))
}

func hostGet(_ *realm, _ value, _ uint32, a *values) value {
	key, keyBytes := borrow(a[0])
	length := getValue(key, keyBytes)
	freeUTF8(js, key)
	return takeValue(length)
}

func hostConfig(_ *realm, _ value, _ uint32, a *values) value {
	name, nameBytes := borrow(a[0])
	length := config(name, nameBytes)
	freeUTF8(js, name)
	return takeValue(length)
}

// takeValue decodes what getValue or config has found.
func takeValue(length int32) value {
	if length < 0 {
		return undefined
	}
	block := answer(uint32(length))
	v := decode(block, uint32(length))
	deallocate(engine, block)
	return v
}

func hostPut(_ *realm, _ value, _ uint32, a *values) value {
	if !encode(a[1], forStorage) {
		return exception
	}
	key, keyBytes := borrow(a[0])
	writes++
	if a[2] == undefined {
		putValue(key, keyBytes, outStart, out-outStart, 0)
	} else {
		putFor(key, keyBytes, outStart, out-outStart, int64(number(a[2])))
	}
	freeUTF8(js, key)
	return undefined
}

func hostDelete(_ *realm, _ value, _ uint32, a *values) value {
	key, keyBytes := borrow(a[0])
	writes++
	deleteKey(key, keyBytes)
	freeUTF8(js, key)
	return undefined
}

func hostAdd(_ *realm, _ value, _ uint32, a *values) value {
	key, keyBytes := borrow(a[0])
	writes++
	sum := add(key, keyBytes, int64(number(a[1])), int64(number(a[2])))
	freeUTF8(js, key)
	v := exactly(sum)
	if v == exception { // the add has been made, so the call must fail even if the script catches this
		v = takeException(js)
		fail(borrow(v))
		return throw(js, v)
	}
	return v
}

func hostCount(_ *realm, _ value, _ uint32, a *values) value {
	key, keyBytes := borrow(a[0])
	n := count(key, keyBytes)
	freeUTF8(js, key)
	return exactly(n)
}

// encodeArgument is for a message or a timer, whose handler must get what was given. That may be nothing.
func encodeArgument(v value) bool {
	out = outStart
	return v == undefined || encode(v, forStorage)
}

func hostSend(_ *realm, _ value, _ uint32, a *values) value {
	if !encodeArgument(a[3]) {
		return exception
	}
	function, functionBytes := borrow(a[0])
	group, groupBytes := borrow(a[1])
	method, methodBytes := borrow(a[2])
	if a[4] == undefined {
		send(function, functionBytes, group, groupBytes, method, methodBytes, outStart, out-outStart)
	} else {
		ifGone, ifGoneBytes := borrow(a[4])
		sendOr(function, functionBytes, group, groupBytes, method, methodBytes, outStart, out-outStart, ifGone, ifGoneBytes)
		freeUTF8(js, ifGone)
	}
	freeUTF8(js, function)
	freeUTF8(js, group)
	freeUTF8(js, method)
	return undefined
}

func hostSetTimer(_ *realm, _ value, _ uint32, a *values) value {
	if !encodeArgument(a[2]) {
		return exception
	}
	name, nameBytes := borrow(a[0])
	method, methodBytes := borrow(a[1])
	setTimer(name, nameBytes, method, methodBytes, outStart, out-outStart, int64(number(a[3])), int64(number(a[4])))
	freeUTF8(js, name)
	freeUTF8(js, method)
	return undefined
}

func hostCancelTimer(_ *realm, _ value, _ uint32, a *values) value {
	name, nameBytes := borrow(a[0])
	cancelTimer(name, nameBytes)
	freeUTF8(js, name)
	return undefined
}

func hostCollate(_ *realm, _ value, _ uint32, a *values) value {
	first, firstBytes := borrow(a[0])
	second, secondBytes := borrow(a[1])
	order := collate(first, firstBytes, second, secondBytes, uint32(a[2]))
	freeUTF8(js, first)
	freeUTF8(js, second)
	return value(uint32(order))
}

func hostLog(_ *realm, _ value, _ uint32, a *values) value {
	line, lineBytes := borrow(a[0])
	log(line, lineBytes)
	freeUTF8(js, line)
	return undefined
}

func hostResult(_ *realm, _ value, _ uint32, a *values) value {
	if out = outStart; a[0] != undefined && !encode(retain(js, a[0]), forResult) { // kept, since freeing it would only take time
		return exception
	}
	if out == outStart {
		writeWord('{'|'}'<<8, 2)
	}
	result(outStart, out-outStart)
	return undefined
}

func hostFail(_ *realm, _ value, _ uint32, a *values) value {
	fail(borrow(a[0]))
	return undefined
}

func hostCrash(_ *realm, _ value, _ uint32, a *values) value {
	message, messageBytes := borrow(a[0])
	trace, traceBytes := borrow(a[1])
	crash(message, messageBytes, trace, traceBytes)
	return undefined
}
