export const sword = 10;
