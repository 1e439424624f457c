package collation

import (
	"strings"
	"unicode"
)

// Node orders ideographs by radical and strokes, and the library by code point. In the main block the two mostly agree.
const firstIdeograph, lastIdeograph = '\u4e00', '\u9fff'

// isRareIdeograph reports whether a character outside the main block sorts within it.
func isRareIdeograph(r rune) bool {
	return (r < firstIdeograph || r > lastIdeograph) && unicode.In(r, unicode.Unified_Ideograph, unicode.Radical) && !isStyled(r)
}

var anyIdeograph = place{least: weightOfIdeograph(firstIdeograph), most: weightOfIdeograph(lastIdeograph)}

// exceptions says where they don't. Each word is an ideograph that the library places rightly, and then those that come just after it.
// A hyphen spans code points. Two from outside the block are here because surnames have them: 﨑 and 𠮷.
const exceptions = `
	丌亐卄 专丗 严丽鿖 丧鿗 丸义 乌尹 九龴 侭鿇 倿倻 傩鿘 働鿙 僴僲 儞儫鿚 全氽 兴龹 兹养 册囘 冕最 冻鿑 凟鿛 剱剶剩 労劳 匫龨 半卌 卖龺 卽卿
	原虒 厣厩 厫厯 叢壡 吗𠮷 啹啙啫 喾喍 嗵鿽 嘧噑噓嘟嘠 噝噴 嚓嚺 囄囍 囋囎 囜龱 國圏 圡龶 垵城鿍 堔埪 塈鿾堽塃 壌龳 壗龼 夌変 夑夓 奍奔 奖奊
	姗妍 娈姬 娴娽娬 媯嫏媐 嬢嬴 嬽嬹 孰孲 宫宧 寕寪 専将 尕龸 山乢 峅岍 嵝﨑嵊 巂嶻 巐巎 巕巗 幏幈 幙幛 幹乡 应庘 廃廊 廌鿮廄 廭龐 彻鿈鿉 徍徔
	徣徚 徴徲 愦慨 懔憻 戟戦 戯戱 戲戴 才龵 扖扏 扬扟 报扸 掽掲 搅搜 摊揅 撄撇搱摖 撺擆 擱擥 攐攒 攧鿜攥 敌啟 敪敭 斃贁 旆旊 晖勗 晩曽 暃暑 曍龧
	曗曚 書曺 朢膤 杩极 桪鿄 榌榔榘榊 槡槩樮 樱橥橴 櫦櫫櫭 欅欌櫷 欝鿝 欢欤 止龰 殱鿞 氳鿫 氵氺 汤汷 泾泚 浕洍洖 涩涙 渗渚湴渃 溌滋滞鿌鿿溁
	滪漓滌滚 潍漋漽 澝濐鿰澙 濓濖澀 瀔濳 灣灎 灳炇 焘焔 煀煮 煸煺煛 熙熦蒸 熵黙龦龽 燷鿪 爎爕爋 爳噕 爾丬 牿犁 猡猪 猹獁 獊獄 獕獋 玉王 玱鿱 珲琉
	琓珷 琼琞 璌璎璓 璤璢 町甼 畩異 畺畱 疯疺 瘘瘟瘧 瘿癊 癡癣 皈畠 皵龾 盘盛 眬眿 眾睁 睑鿃 睭睡 矙矖 码泵 硁鿬 硛鿎 碜碰硾 碹磁 磙磜磤 祎视鿆
	祯祦 祸禄視 禯鿅 禽萬 秾稆 税鿟 稳穊 穒穉 穯鿠 穰穳 竰竮 笾笄 简節 篓築 篯簑簕 籏籕籖 籨籪 籶娄 粑畨 粝粣 粵糀 糘鿯 糢糨 糰糲 糹纟 糿纠
	紉纡-纫纶 紧纬-纵纷-纾 経线-绐 絷绑-统絛 綛绠-绨 緕绩-缁緓 縇缂-缘 縨缙-缤 繍缥-缫繈 繥繧繱缬-缯繋 繺缰-缴 纒缵 缺缼 置署 羉鿡 羙羕 翶翼 联聠
	聣鿢 聫鿣 聳聮 職鿤 胁朑 胬脉 腚幐朡 膣朥 臘臖 興舆 艱鿥 艺龷 苏茾芿 茕茒 药鿒茝茣荫 莽鿊荓 萨著龿莭 蒏鿓 薬薮龩薩 藓蘤 藵藮 蘔蘢蘒 蘷鿀鿦蘱
	虔彪 蚪蚬 蛏蚈 蛴蛖 蜗蜫蝆 螀蟡蝹 蟵蠁蠎 蠤蠴 袮袰 褄裦 褲褴 襅襔 襕鿋 襴襽 見见 覌覙观 覎觃 覔规觅 覚觇-觉 覜觊 覡觋 覥觌觍 親觎 覯觏 観觐觑
	觞觜 觴鵤 訁讠 計计-讥 訚讦-讱 訳讲-诀 詠证-诒 誊誠鿁诓-诩 誮诪-诶 諚諩请-谊 謃谋-谞 謢谟-谧 謾谨-谬 譜龻谭-谲譍 譲谳-谵 讖谶 豋鿲 豵豷 貝贝
	負贞-贠 貤贡财 貮责-贯 賁贰-贻 賎贼-赆 賘赇-赊 賬赋-赕 賵赖赗 賽赘-赛 贅赜 贌赝-赠 贏赡赢 贛赣 赵龪 跞践趼 踯踺踫 蹧蹮躀 躪躨 車车 軋轧 軍轨
	軕轩-轫 軣转-轰 軽龫轱-轻軭 輌轼-较 輕辄-辆 輬辇-辎 輼辏-辔 轅辕-辗 轌鿂辘 轔辙辚 辽巡 迟迬 遱遳 遼邆 邅邉 郑郓 酀酂 釒钅 釔钆钇 釢针-钌
	釼钍-钗 鈬钘-钯 鉴銏龯钰-铎鿭 銱铏-铷 鋶铸-锕鿏鉼 鍆鍈龬锖-锱錨 鎇锲-镅 鎿龲镆-镕鿔鎩 鏲鏹镖-镠 鐨镡-镫鏴 鑁镬-镱 鑔鑧镲 鑦镳镴 鑳镵镶 镸长
	門门 閂闩 閅闪 閊闫-闯 閗闰-闷 閠闸闹 閪闺-阂 閴阃-阆 闂阇-阐閷 闏阑-阕 闘阖-阙 闝阚 闦阛 险陚 階隐 隵鿧 靎鿨 韋韦 韌韧 韎韨 韕韩 韚韪韫
	韟韬韛 音竟章 頁页 頄顶顷 頉顸-须 頓顼-预 頚颅-颈 頬颉-颏頤頥 頽颐-颖 顊颗頾 顕题-额 類颞-颡 顨颢颣 顫颤 顯颥 顰颦 顲颧 風风 颪飏 颱飐-飒
	颷飓 颺飔飖 飀飕飗 飄飘 飊飙飚 飛飞 飠饣 飤饤饥 飨饦饧 飲饨-饮 飿饯-饴飺 餏饵-饼 餙餝饽-馂 餩馃-馆 餵餷馇馈馊馋 饂馉馌-馐 饉馑馒 饓馓馔 馬马
	馮驭 馵驮-驰 駇驱-驴 駠驵-骀 駲骁-骉 騃骊-骏駳 験骐-骖 騨骗-骛 騸骜-骟 驇龭骠-骢 驕骣 驟骤 驣骥 驧龮骦骧 髻鬇 鬘鬝 魚鱼 魞鱽 魢鱾 魹鱿-鲃鿕
	鮘鮣鲄-鲐鿴 鮴鮺鲑-鲟 鯓鯽鲠-鲬鿵鿶 鯵鯻鲭-鲻 鰛鰠鲼鲽鲿-鳋鿷 鰰鿐鲾鳌-鳒 鱈鷠鿳鳓-鳛鿸鿹 鱛鳜-鳟 鱫鳠-鳣鱨 鱰鳤 鱹鿩 鳥鸟 鳰鸠鸡 鳶鸢-鸤
	鴎鸥-鸩鴊 鴬鸪-鸶 鵉鸷-鸿 鵥鹀-鹈鿺 鶏鶑鹉-鹔 鶫鹕-鹗鹙-鹜 鷏鹘鹝-鹤鷋 鷟鹥-鹨 鷼鹩-鹬鷹 鸊鹭-鹰 鸒鹱鹲 鸚鹳鹴 鹹鹾 麫麸 麴麹 麵麺 黒墨 黿鼋
	鼂鼌 鼉鼍 鼬鿻鿼 齊齐 齒齿 齔龀 齕龁 齘龂 齡齣龃-龆 齩龇龈 齬龉龊 齷龋龌 龍龙 龕龚龛 龜龟
`

// ideographPlaces has the exact place of each exception.
var ideographPlaces = func() map[rune]place {
	places := map[rune]place{}
	for word := range strings.FieldsSeq(exceptions) {
		ideographs := expandHyphens([]rune(word))
		w := weightOfIdeograph(ideographs[0])
		for _, r := range ideographs[1:] {
			w++
			places[r] = place{least: w, most: w}
		}
	}
	return places
}()

func expandHyphens(word []rune) (all []rune) {
	for i, r := range word {
		if r != '-' {
			all = append(all, r)
			continue
		}
		for r := word[i-1] + 1; r < word[i+1]; r++ {
			all = append(all, r)
		}
	}
	return all
}

func weightOfIdeograph(r rune) weight { return weightsOf([]byte(string(r)))[0] }
