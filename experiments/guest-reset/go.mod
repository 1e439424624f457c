module guestreset

go 1.26
