package catalog

import "tagalong/internal/function"

func (k *Catalog) addConfig(e entry) {
	if e.Name == settingNames+function.ConfigSetting {
		k.config = function.ReadConfig(e.Value)
	}
}

// Config is what calls read at this node.
func (k *Catalog) Config() function.Config { return k.config }
