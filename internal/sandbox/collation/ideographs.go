package collation

import (
	"strings"
	"unicode"
)

// Node orders ideographs by radical and strokes, and the library by code point. In the main block the two mostly agree.
const firstIdeograph, lastIdeograph = '一', '龥'

// isRareIdeograph reports whether a character outside the main block sorts within it.
func isRareIdeograph(r rune) bool {
	return (r < firstIdeograph || r > lastIdeograph) && unicode.In(r, unicode.Unified_Ideograph, unicode.Radical) && !isStyled(r)
}

var anyIdeograph = among(firstIdeograph, lastIdeograph)

// Ideographs with a simplified radical follow all with its other form, but sort among them.
// Each entry has the first and the last of a run, between two that the library places rightly.
const simplified = "糹纟绑絸 絷绒缃縈 縇缄缵纓 見见觑覴 訁讠译詡 詠诒调諛 諚谄谶讗 貝贝贿賏 賎赀赣贜 車车辚轕 釒钅钴鉵 鉴钵铤銲 銱铥锕鋷 鍈锖镅鎈 " +
	"鎿镆镶鑴 門门阛闧 韋韦韬韠 頁页颧顳 風风飚飋 飠饣馕首 馬马骉駴 騃骊骧驨 魚鱼鲯鯶 鯵鲰鳤鱱 鳥鸟鹈鵦 鶑鹉鹴鸛 麥麦麷麻 齒齿龌齸 龍龙龛龖"

// misplaced gives the ideographs that the library may have wrong by up to so many code points.
var misplaced = map[rune]string{
	8: "丗倻僲兺剶劳卋卾厩厯嘠囌圏塃変夒奔嬹孱宧将嶻巎巖幚庘廊徔徲戦戰戳扏撇攑攥敭旊曚曹榊榔槩櫫櫭欌欣氺渚澙濖焔煹爋爕犀獁獄玊璍璓璢画異瘟癢盛" +
		"着矖磁磜稆穳竮籕籖籩粣糨糱緓繈繦缻署羕翼聮臖舆茒荫薩薭藮蘒蘱蚫蝹袯褳觜豶踫蹮躨遲邉郒酁鍇鏹长随韛頥飞飺餝餶鬝鮺鯻鰠鱨鴊鶐鷋鷹鹾鼊齐齢龟",
	32: "丽义儫剩啫嘟噴囍城堽奊姬娬娽媐嫏嬴寪嵊幈廄徚憻扟掲搜擆擥暑极榘櫷汷涙渃溁滌滚漽灎炇煛熦猪獋珷琉琞畱疺瘧癊" +
		"眿睡硾碰磤祦禄穉穊築糀絛繋繱聠脉芿蘢蛖蜫蠁蠎蠴裦襔襽覙誠諩譍践踺躀軭迬邆銏鎩鑧閷陚頤頾飕駳鬇鮣麸麹麺鼋鼌",
	128: "啙喍噑噓嚺埪妍岍慨扸搱摖樮橥橴泚洍洖湴滋滞漋漓澀濐濳煮笄節簑簕茝茣茾荓莭著蘤蚈蝆蟡趼鉼錨鏴馉鯽",
	512: "亐揅曽畠纶鲾鷠鹘",
}

// farOff has those that are under another radical than their code points say, and two from outside the block that surnames have.
// Each stands between its neighbours.
const farOff = "爾丬爿 幹乡幺 山乢屲 晖勗晗 丌卄不 敌啟敍 爳噕爴 册囘再 黒墨黓 叢壡口 籶娄籷 乌尹乍 辽巡达 腚幐腛 虔彪處 冕最冖 胁朑胂 腚朡腛 " +
	"膣朥膥 全氽兩 码泵砂 粑畨粒 音竟韴 音章韴 朢膤朣 禽萬禾 熙蒸熚 原虒厠 祸視祹 祎视祏 斃贁斄 觴鵤觵 熵黙熶 廭龐廮 嵝﨑嵞 吗𠮷吘"

var ideographDoubts = func() map[rune]place {
	doubts := map[rune]place{}
	for entry := range strings.FieldsSeq(simplified) {
		four := []rune(entry)
		p := between(string(four[0]), string(four[3]))
		p.inOrder = true
		for r := four[1]; r <= four[2]; r++ {
			doubts[r] = p
		}
	}
	for reach, ideographs := range misplaced {
		for _, r := range ideographs {
			doubts[r] = among(max(r-reach, firstIdeograph), min(r+reach, lastIdeograph))
		}
	}
	for entry := range strings.FieldsSeq(farOff) {
		three := []rune(entry)
		doubts[three[1]] = between(string(three[0]), string(three[2]))
	}
	return doubts
}()

func among(first, last rune) place {
	return place{least: firstWeight + 2*weight(first-firstIdeograph), most: firstWeight + 2*weight(last-firstIdeograph) + 1}
}

var firstWeight = weightsOf([]byte(string(firstIdeograph)))[0]
